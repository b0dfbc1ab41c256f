#include "cli/operate/stopped_node.h"

#include <spdlog/spdlog.h>

#include "core/base/require.h"
#include "core/service/console/command_book.h"
#include "daemon/host/owed_reports.h"

namespace emberline {

namespace fs = std::filesystem;

StoppedNode::StoppedNode(const fs::path& bundle_folder, const fs::path& data_folder)
    : StoppedNode(Handover{data_folder, bundle_folder, is_store_file}, bundle_folder, data_folder) {}

void StoppedNode::require_sound() const {
    if (!store.damage().empty()) {
        throw InputError("the data folder is damaged (" + store.damage() +
                         "); start its node, which mends it on a card that takes writes");
    }
}

StoppedNode::StoppedNode(Handover handover, const fs::path& bundle_folder, const fs::path& data_folder)
    : DataFolder(bundle_folder, data_folder), data_folder_(data_folder), handover_(std::move(handover)) {
    handover_.finish();  // the store gives each file that it makes to the folder's owner
}

const Logbook& StoppedNode::logbook(const RosterLog& roster) {
    Logbook& logbook = logbook_.emplace(data_folder_, bundle.config, &roster);
    WriteQueue never_saved;
    const CommandBook book{upgraded(store.recover(), bundle.config.id).records, never_saved, Seed{}};
    for (const auto& [sequence, command] : book.by_sequence()) {
        CommandUpdate progress = told_progress(command);
        mark_bystanders(command.submission, roster, progress);
        logbook.recall(progress);
    }
    return logbook;
}

StoppedNode::~StoppedNode() {
    try {
        handover_.finish();
    } catch (const std::system_error& error) {
        spdlog::error("{}", error.what());
    }
}

}  // namespace emberline
