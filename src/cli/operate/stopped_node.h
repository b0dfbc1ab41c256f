#pragma once

#include "bundle/data_folder.h"
#include "bundle/handover.h"

namespace emberline {

// A node's files, opened by a tool in the node's place. Throws InputError if they are damaged: a write would
// hide that from the node, which must answer it.
class StoppedNode : public DataFolder {
public:
    StoppedNode(const std::filesystem::path& bundle_folder, const std::filesystem::path& data_folder);
    ~StoppedNode();
    StoppedNode(const StoppedNode&) = delete;
    StoppedNode& operator=(const StoppedNode&) = delete;

private:
    // So that the handover begins before the folder is opened.
    StoppedNode(Handover handover, const std::filesystem::path& bundle_folder,
                const std::filesystem::path& data_folder);

    Handover handover_;
};

}  // namespace emberline
