#pragma once

#include <filesystem>

#include "cli/act/topic_state.h"
#include "store/files.h"

namespace emberline::act {

// A file for each of a unit's topics, by which they also know of each other. Flags on its lock, which take no
// room on the card, tell whether a topic runs, and whether its file is out of date.
class StateFolder {
public:
    // Throws InputError if another process has that topic.
    StateFolder(const std::filesystem::path& folder, const std::string& topic);

    [[nodiscard]] TopicState load() const;
    // Writes only a change, and makes the folder again if it is gone. Throws std::system_error.
    void save(std::string_view text);
    [[nodiscard]] std::vector<OtherTopic> others() const;

private:
    [[nodiscard]] bool take_lock();

    std::filesystem::path file_;
    std::optional<File> lock_;
    std::optional<FileId> locked_;
    std::string written_;
};

}  // namespace emberline::act
