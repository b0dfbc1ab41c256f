#pragma once

#include <filesystem>
#include <set>

namespace emberline {

// What a tool writes under sudo is root's, and the service could not use it. This gives it to the folder's
// owner, or if that is root too, to the owner of `model`. Nothing that was there before changes hands.
class Handover {
public:
    // Make it before the folder is written to, or made.
    Handover(std::filesystem::path folder, std::filesystem::path model);

    // Throws std::system_error. For any user but root it does nothing.
    void finish() const;

private:
    std::filesystem::path folder_;
    std::filesystem::path model_;
    std::set<std::filesystem::path> roots_before_;
};

}  // namespace emberline
