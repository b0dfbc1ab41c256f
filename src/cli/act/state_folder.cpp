#include "cli/act/state_folder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "bundle/private_files.h"
#include "core/base/require.h"
#include "core/service/command/topics.h"
#include "table/text.h"

namespace emberline::act {
namespace {

namespace fs = std::filesystem;

std::optional<TopicState> read_state(const fs::path& file) {
    try {
        return parse_topic_state(read_small_file(file));
    } catch (const InputError&) {
        return std::nullopt;
    }
}

}  // namespace

StateFolder::StateFolder(const fs::path& folder, const std::string& topic)
    : file_(folder / (topic + ".json")), lock_file_(folder / (topic_of_word(topic) + ".lock")) {
    try {
        if (!take_lock()) {
            throw InputError(fmt::format("another `emberline act` has the topic {} in {}", in_quotes(topic),
                                         folder.string()));
        }
    } catch (const std::system_error& error) {
        // A gate must close though its card is full or worn out. Each save tries again, and tells of it.
        if (error.code() != std::errc::read_only_file_system &&
            error.code() != std::errc::no_space_on_device && error.code() != std::errc::io_error) {
            throw;
        }
    }
}

bool StateFolder::take_lock() {
    if (locked_ && locked_ == id_of_file(lock_file_)) {
        return true;
    }
    locked_.reset();
    create_private_folder(file_.parent_path());
    lock_.emplace(lock_file_, O_RDONLY | O_CREAT);
    if (!lock_->try_lock()) {
        return false;
    }
    locked_ = id_of_file(lock_file_);
    return true;
}

TopicState StateFolder::load() const {
    std::error_code unreadable;
    // Without its cursor, it cannot tell which commands it has refused or carried out.
    return fs::exists(file_, unreadable) || unreadable
               ? read_state(file_).value_or(TopicState{.has_gone_back = true, .was_lost = true})
               : TopicState{};
}

void StateFolder::save(std::string_view text) {
    if (!take_lock()) {
        throw std::system_error(std::make_error_code(std::errc::device_or_resource_busy), file_.string());
    }
    if (text == written_ && id_of_file(file_)) {
        return;
    }
    written_.clear();
    write_private_file(file_, text);
    written_ = text;
}

}  // namespace emberline::act
