#pragma once

#include "daemon/host/data_folder.h"

namespace emberline {

// A node's files, opened by a tool in the node's place. Throws InputError if they are damaged: a write would
// hide that from the node, which must answer it.
class StoppedNode : public DataFolder {
public:
    StoppedNode(const std::filesystem::path& bundle_folder, const std::filesystem::path& data_folder);
    // Under sudo, whatever the tool has made would be root's, and the service could not start on it.
    ~StoppedNode();
    StoppedNode(const StoppedNode&) = delete;
    StoppedNode& operator=(const StoppedNode&) = delete;

private:
    StoppedNode(const std::filesystem::path& bundle_folder, const std::filesystem::path& data_folder,
                bool is_new);

    std::filesystem::path data_;
    std::filesystem::path owners_file_;  // the data folder itself, or the bundle if the tool made that
};

}  // namespace emberline
