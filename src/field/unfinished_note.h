#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace emberline {

// What a command has begun in a mesh's folder and not yet reported, for the run that repeats it. It lies
// beside the register, so a restored backup takes no command for a repeat. Hold the RegisterLock to change
// it.
class UnfinishedNote {
public:
    UnfinishedNote(const std::filesystem::path& folder, std::string_view command);

    // An empty object if there is none.
    [[nodiscard]] nlohmann::json read() const;
    // Whether it was copied here, with a whole folder that may have been overtaken since.
    [[nodiscard]] bool is_copy() const;
    // From now on it counts as a copy.
    void break_seal() const;
    void write(nlohmann::json note) const;
    void remove() const;

private:
    std::filesystem::path path_;
    std::filesystem::path seal_;  // an empty file, whose time of change no copy keeps
};

}  // namespace emberline
