#include "cli/operate/line_reader.h"

#include <fmt/format.h>

#include "core/base/require.h"

namespace emberline {
namespace {

[[noreturn]] void cannot_read(const std::filesystem::path& path) {
    throw InputError(
        fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
}

}  // namespace

LineReader::LineReader(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {
    if (!file_.is_open()) {
        cannot_read(path_);
    }
    std::error_code unknown_size;
    size_ = static_cast<double>(std::filesystem::file_size(path, unknown_size));
}

std::optional<std::string_view> LineReader::next() {
    for (++number_; file_.getline(buffer_->data(), std::ssize(*buffer_)); ++number_) {
        done_ += static_cast<double>(file_.gcount());
        if (const std::string_view text{buffer_->data()};
            text.find_first_not_of(" \t\r") != std::string_view::npos) {
            return text;
        }
    }
    if (file_.bad()) {
        cannot_read(path_);
    }
    if (!file_.eof()) {
        fail("too long to be an entry");
    }
    return std::nullopt;
}

void LineReader::look_ahead(const std::function<void(std::string_view)>& on_line) {
    const std::streampos place = file_.tellg();
    if (place < 0) {
        return;
    }
    for (const auto line = std::make_unique_for_overwrite<Buffer>();
         file_.getline(line->data(), std::ssize(*line));) {
        on_line(line->data());
    }
    file_.clear();  // next() meets any fault again
    file_.seekg(place);
}

void LineReader::fail(std::string_view reason) const {
    throw InputError(fmt::format("{}, line {}: {}", path_.string(), number_, reason));
}

}  // namespace emberline
