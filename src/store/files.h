// The few file operations that the standard library cannot make durable or private.
#pragma once

#include <filesystem>
#include <string_view>

namespace emberline {

// An open file or folder. Failures throw std::system_error, which names the path.
class File {
public:
    File(std::filesystem::path path, int open_flags);  // a new file is for its owner alone
    ~File();
    File(const File&) = delete;
    File& operator=(const File&) = delete;

    void write_at_start(std::string_view content) const;
    void sync() const;
    // False if another open File holds the lock. It ends with this object or its process.
    [[nodiscard]] bool try_lock() const;

private:
    [[noreturn]] void fail(std::string_view action) const;

    std::filesystem::path path_;
    int descriptor_;
};

// Makes the folder's creations, renames and removals durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace emberline
