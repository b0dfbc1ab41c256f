#pragma once

#include <filesystem>

#include "cli/act/topic_state.h"
#include "store/files.h"

namespace emberline::act {

// A file for each of a unit's topics.
class StateFolder {
public:
    // Throws InputError if another process has that topic.
    StateFolder(const std::filesystem::path& folder, const std::string& topic);

    [[nodiscard]] TopicState load() const;
    // Writes only a change, and makes the folder again if it is gone. Throws std::system_error.
    void save(std::string_view text);

private:
    [[nodiscard]] bool take_lock();

    std::filesystem::path file_;
    std::filesystem::path lock_file_;  // a "door" and a "gate" share one
    std::optional<File> lock_;
    std::optional<FileId> locked_;
    std::string written_;
};

}  // namespace emberline::act
