#pragma once

#include <filesystem>
#include <map>

namespace emberline {

// What a tool writes under sudo is root's, and the service could not use it. This gives it to the folder's
// owner, or if that is root too, to the owner of `model`. No file that was there before changes hands.
class Handover {
public:
    // Make it before the folder is written to, or made. `is_leftover` knows what an interrupted run may have
    // left: such files count as new, and so does a folder that holds nothing else.
    Handover(std::filesystem::path folder, std::filesystem::path model,
             bool (*is_leftover)(const std::filesystem::path&) = nullptr);

    // The change is synced. Throws std::system_error. For any user but root it does nothing.
    void finish() const;

private:
    std::filesystem::path folder_;
    std::filesystem::path model_;
    std::map<std::filesystem::path, std::uint64_t> roots_before_;  // with their inodes
};

}  // namespace emberline
