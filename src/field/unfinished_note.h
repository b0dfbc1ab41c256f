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
    void write(nlohmann::json note) const;
    void remove() const;

private:
    std::filesystem::path path_;
};

}  // namespace emberline
