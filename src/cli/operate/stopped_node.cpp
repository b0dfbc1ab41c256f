#include "cli/operate/stopped_node.h"

#include <spdlog/spdlog.h>

#include "core/base/require.h"

namespace emberline {

namespace fs = std::filesystem;

StoppedNode::StoppedNode(const fs::path& bundle_folder, const fs::path& data_folder)
    : StoppedNode(Handover{data_folder, bundle_folder}, bundle_folder, data_folder) {
    if (!store.damage().empty()) {
        throw InputError("the data folder is damaged (" + store.damage() +
                         "); start its node, which mends it");
    }
}

StoppedNode::StoppedNode(Handover handover, const fs::path& bundle_folder, const fs::path& data_folder)
    : DataFolder(bundle_folder, data_folder), handover_(std::move(handover)) {}

StoppedNode::~StoppedNode() {
    try {
        handover_.finish();
    } catch (const std::system_error& error) {
        spdlog::error("{}", error.what());
    }
}

}  // namespace emberline
