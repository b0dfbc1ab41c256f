// The few file operations that the standard library cannot make durable or private.
#pragma once

#include <filesystem>
#include <optional>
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

// Tells a file from any other that exists, or is open, at the same time.
struct FileId {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    bool operator==(const FileId&) const = default;
};
// Nothing if there is no such file.
[[nodiscard]] std::optional<FileId> id_of_file(const std::filesystem::path& path);

// Makes the folder's creations, renames and removals durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace emberline
