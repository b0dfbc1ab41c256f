// The few file operations that the standard library cannot make durable or private.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "core/base/types.h"

namespace emberline {

// A card may fail a read once, and give the same bytes well the next time. Only a repeated failure is damage.
inline constexpr int read_tries = 2;

// An open file or folder. Failures throw std::system_error, which names the path.
class File {
public:
    File(std::filesystem::path path, int open_flags);  // a new file is for its owner alone
    ~File();
    File(const File&) = delete;
    File& operator=(const File&) = delete;

    // Fewer bytes if the file ends sooner.
    [[nodiscard]] Bytes read_at(std::size_t offset, std::size_t size) const;
    void write_at(std::size_t offset, std::string_view content) const;
    void write_at_start(std::string_view content) const { write_at(0, content); }
    void sync() const;
    void sync_content() const;  // and its size, but not its times or its owner
    // Later reads come from the card, except for what has yet to be written there.
    void drop_from_cache() const;
    // For a file that was just made. Under sudo it would be root's, and lock the service out.
    void give_to_folders_owner() const;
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

// When the file was made, or its inode where no such time is kept. A rename keeps it, and no copy does.
[[nodiscard]] std::uint64_t birth_of_file(const std::filesystem::path& path);

// Makes the folder's creations, renames and removals durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace emberline
