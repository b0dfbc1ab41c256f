#pragma once

#include "bundle/data_folder.h"
#include "bundle/handover.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

// A node's files, opened by a tool in the node's place.
class StoppedNode : public DataFolder {
public:
    StoppedNode(const std::filesystem::path& bundle_folder, const std::filesystem::path& data_folder);
    ~StoppedNode();
    StoppedNode(const StoppedNode&) = delete;
    StoppedNode& operator=(const StoppedNode&) = delete;

    // Before any write, which would hide damage from the node. Throws InputError.
    void require_sound() const;
    // With the receipts that the node had saved and its logbook had not. `roster` names their targets.
    [[nodiscard]] const Logbook& logbook(const RosterLog& roster);

private:
    // So that the handover begins before the folder is opened.
    StoppedNode(Handover handover, const std::filesystem::path& bundle_folder,
                const std::filesystem::path& data_folder);

    std::filesystem::path data_folder_;
    Handover handover_;
    std::optional<Logbook> logbook_;
};

}  // namespace emberline
