#pragma once

#include <filesystem>
#include <functional>

namespace emberline {

// The folder of the bridge's files. To lose them costs repeats and answers, and to stop would cost commands.
// So the bridge works on from memory when the disk fails.
class BridgeDisk {
public:
    using Complain = std::function<void(std::string_view)>;

    BridgeDisk(std::filesystem::path folder, Complain complain)
        : folder_(std::move(folder)), complain_(std::move(complain)) {}

    [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
    // False if it failed. It throws only for a lack of permission, which will not pass by itself.
    bool write(const std::function<void()>& action);

private:
    std::filesystem::path folder_;
    Complain complain_;
    std::error_code complaint_;  // the last
};

}  // namespace emberline
