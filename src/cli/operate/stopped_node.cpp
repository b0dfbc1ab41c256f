#include "cli/operate/stopped_node.h"

#include <spdlog/spdlog.h>

#include "core/base/require.h"
#include "field/private_files.h"

namespace emberline {

namespace fs = std::filesystem;

StoppedNode::StoppedNode(const fs::path& bundle_folder, const fs::path& data_folder)
    : StoppedNode(bundle_folder, data_folder, !fs::exists(data_folder)) {
    if (!store.damage().empty()) {
        throw InputError("the data folder is damaged (" + store.damage() +
                         "); start its node, which mends it");
    }
}

StoppedNode::StoppedNode(const fs::path& bundle_folder, const fs::path& data_folder, bool is_new)
    : DataFolder(bundle_folder, data_folder),
      data_(data_folder),
      owners_file_(is_new ? bundle_folder : data_folder) {}

StoppedNode::~StoppedNode() {
    try {
        hand_to_owner_of(owners_file_, data_);
    } catch (const std::system_error& error) {
        spdlog::error("{}", error.what());
    }
}

}  // namespace emberline
