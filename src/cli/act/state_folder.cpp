#include "cli/act/state_folder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "bundle/private_files.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline::act {
namespace {

namespace fs = std::filesystem;

constexpr int running_flag = 0;
constexpr int unsaved_flag = 1;

fs::path lock_of(fs::path file) {
    return file.replace_extension(".lock");
}

std::optional<TopicState> read_state(const fs::path& file) {
    try {
        return parse_topic_state(read_small_file(file));
    } catch (const InputError&) {
        return std::nullopt;
    }
}

std::optional<OtherTopic> read_other(const fs::path& file) {
    OtherTopic other{.is_running = false};
    try {
        const File lock{lock_of(file), O_RDONLY};
        other.is_running = lock.is_flagged(running_flag);
        other.is_saved = !lock.is_flagged(unsaved_flag);
    } catch (const std::system_error&) {
        other.is_saved = false;
    }
    for (int tries = 0; tries < read_tries; ++tries) {  // it may be replaced as it is read
        if (std::optional<TopicState> state = read_state(file)) {
            other.state = std::move(*state);
            return other;
        }
    }
    return std::nullopt;
}

}  // namespace

StateFolder::StateFolder(const fs::path& folder, const std::string& topic)
    : file_(folder / (topic + ".json")) {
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
    const fs::path path = lock_of(file_);
    if (locked_ && locked_ == id_of_file(path)) {
        return true;
    }
    locked_.reset();
    create_private_folder(file_.parent_path());
    lock_.emplace(path, O_RDONLY | O_CREAT);
    if (!lock_->try_lock()) {
        return false;
    }
    lock_->flag(running_flag, true);
    locked_ = id_of_file(path);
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
    try {
        write_private_file(file_, text);
    } catch (const std::system_error&) {
        lock_->flag(unsaved_flag, true);
        throw;
    }
    lock_->flag(unsaved_flag, false);
    written_ = text;
}

std::vector<OtherTopic> StateFolder::others() const {
    std::vector<OtherTopic> others;
    std::error_code unreadable;
    for (const auto& file : fs::directory_iterator{file_.parent_path(), unreadable}) {
        if (file.path().extension() == file_.extension() && file.path() != file_) {
            if (std::optional<OtherTopic> other = read_other(file.path())) {
                others.push_back(std::move(*other));
            }
        }
    }
    return others;
}

}  // namespace emberline::act
