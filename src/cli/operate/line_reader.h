#pragma once

#include <array>
#include <filesystem>
#include <fstream>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

namespace emberline {

// The lines of an exported file that are not blank. What is wrong with the file throws InputError.
class LineReader {
public:
    explicit LineReader(const std::filesystem::path& path);

    // It lasts until the next call. Nothing at the end.
    [[nodiscard]] std::optional<std::string_view> next();
    // Shows the lines that next() has yet to give. A pipe shows none.
    void look_ahead(const std::function<void(std::string_view)>& on_line);
    [[nodiscard]] double progress() const { return done_ / size_; }
    // Throws InputError, with the file's name and line.
    [[noreturn]] void fail(std::string_view reason) const;

private:
    static constexpr std::size_t line_bytes_max = std::size_t{1} << 24U;  // fits 65,535 receipts
    using Buffer = std::array<char, line_bytes_max>;

    std::filesystem::path path_;
    std::ifstream file_;
    std::unique_ptr<Buffer> buffer_ = std::make_unique_for_overwrite<Buffer>();
    std::size_t number_ = 0;
    double done_ = 0;
    double size_ = 1;
};

}  // namespace emberline
