#include "cli/act/topic_state.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline::act {

// NOLINTBEGIN(misc-use-internal-linkage): the library finds them by their arguments' namespace
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Topic, name, actions, safe, once)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, cursor, is_done, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LastMove, boot, action, payload, index, expiring)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TopicState, topic, unit, boot, cursors, has_gone_back, owed, position,
                                   last_move, timely, begun)
// NOLINTEND(misc-use-internal-linkage)

namespace {

std::optional<TopicState> read_state(const std::filesystem::path& file) {
    try {
        return parse_topic_state(read_small_file(file));
    } catch (const InputError&) {
        return std::nullopt;
    }
}

}  // namespace

std::string to_text(const TopicState& state) {
    return nlohmann::json(state).dump() + '\n';
}

std::optional<TopicState> parse_topic_state(std::string_view text) {
    try {
        return nlohmann::json::parse(text).get<TopicState>();
    } catch (const nlohmann::json::exception&) {
        return std::nullopt;
    }
}

StateFolder::StateFolder(const std::filesystem::path& folder, const std::string& topic)
    : file_(folder / (topic + ".json")) {
    create_private_folder(folder);
    lock_.emplace(folder / (topic + ".lock"), O_RDWR | O_CREAT);
    if (!lock_->try_lock()) {
        throw InputError(
            fmt::format("another `emberline act` has the topic {} in {}", in_quotes(topic), folder.string()));
    }
}

TopicState StateFolder::load() const {
    // Without its cursor, it cannot tell which commands it has refused or carried out.
    return std::filesystem::exists(file_) ? read_state(file_).value_or(TopicState{.has_gone_back = true})
                                          : TopicState{};
}

void StateFolder::save(const TopicState& state) const {
    write_private_file(file_, to_text(state));
}

std::vector<TopicState> StateFolder::others() const {
    std::vector<TopicState> others;
    std::error_code unreadable;
    for (const auto& file : std::filesystem::directory_iterator{file_.parent_path(), unreadable}) {
        if (file.path().extension() == file_.extension() && file.path() != file_) {
            if (std::optional<TopicState> other = read_state(file.path())) {
                others.push_back(std::move(*other));
            }
        }
    }
    return others;
}

}  // namespace emberline::act
