#include "table/row_stream.h"

#include <csv.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t chunk_bytes = std::size_t{1} << 16U;  // stays in the processor's cache
constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

csv_parser* new_parser(char delimiter) {
    auto parser = std::make_unique<csv_parser>();
    // Every line end is reported so that lines can be counted.
    require(csv_init(parser.get(), CSV_REPALL_NL | CSV_STRICT | CSV_STRICT_FINI) == 0, "libcsv starts");
    csv_set_delim(parser.get(), static_cast<unsigned char>(delimiter));
    csv_set_blk_size(parser.get(), chunk_bytes);
    return parser.release();
}

void delete_parser(csv_parser* parser) {
    const std::unique_ptr<csv_parser> owner{parser};
    csv_free(parser);
}

}  // namespace

RowStream::RowStream(const std::filesystem::path& path, char delimiter)
    : path_(path), file_(path, std::ios::binary), parser_(new_parser(delimiter), delete_parser) {
    if (!file_) {
        throw InputError(
            fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
    }
    if (!std::filesystem::is_regular_file(path)) {
        throw InputError(fmt::format("cannot read {}: it is not a plain file", path.string()));
    }
}

bool RowStream::next() {
    if (++row_ < rows_.size()) {
        return true;
    }
    drop_finished_rows();
    while (rows_.empty() && !ended_) {
        parse_chunk();
    }
    return !rows_.empty();
}

std::string_view RowStream::cell(std::size_t index) const {
    if (index >= cell_count()) {
        return {};
    }
    const Cell& found = cells_[rows_[row_].first_cell + index];
    return std::string_view{text_}.substr(found.offset, found.length);
}

void RowStream::drop_finished_rows() {
    text_.erase(0, open_row_.first_byte);
    cells_.erase(cells_.begin(), cells_.begin() + static_cast<std::ptrdiff_t>(open_row_.first_cell));
    for (Cell& kept : cells_) {
        kept.offset -= open_row_.first_byte;
    }
    open_row_ = Row{.line = open_row_.line};
    rows_.clear();
    row_ = 0;
}

void RowStream::parse_chunk() {
    const auto cell_ended = [](void* text, std::size_t length, void* self) {
        static_cast<RowStream*>(self)->on_cell({static_cast<const char*>(text), length});
    };
    const auto row_ended = [](int terminator, void* self) {
        static_cast<RowStream*>(self)->on_row_end(terminator);
    };
    std::string buffer(chunk_bytes, '\0');
    file_.read(buffer.data(), chunk_bytes);
    if (file_.bad()) {
        fail("the file cannot be read from here on");
    }
    std::string_view chunk{buffer.data(), static_cast<std::size_t>(file_.gcount())};
    if (!std::exchange(started_, true) && chunk.starts_with(byte_order_mark)) {
        chunk.remove_prefix(byte_order_mark.size());
    }
    if (chunk.find('\0') != std::string_view::npos) {
        throw InputError(fmt::format("{} is not UTF-8 text; save it as \"CSV UTF-8\"", path_.string()));
    }
    ended_ = file_.eof();
    if (csv_parse(parser_.get(), chunk.data(), chunk.size(), cell_ended, row_ended, this) != chunk.size() ||
        (ended_ && csv_fini(parser_.get(), cell_ended, row_ended, this) != 0)) {
        misquoted_ = true;
        ended_ = true;
    }
    const std::size_t delimiters = cells_.size() - open_row_.first_cell;
    if (text_.size() - open_row_.first_byte + delimiters + parser_->entry_pos > csv_row_bytes_max) {
        fail(fmt::format("the row is longer than {} bytes", csv_row_bytes_max));
    }
}

void RowStream::on_cell(std::string_view text) {
    line_ += static_cast<std::size_t>(std::count(text.begin(), text.end(), '\n'));
    after_return_ = false;
    text = trimmed(text);
    cells_.push_back({text_.size(), text.size()});
    text_ += text;
}

void RowStream::on_row_end(int terminator) {
    if (text_.size() > open_row_.first_byte) {
        open_row_.cell_count = cells_.size() - open_row_.first_cell;
        rows_.push_back(open_row_);
    } else {
        cells_.resize(open_row_.first_cell);
    }
    line_ += terminator == '\n' && after_return_ ? 0 : 1;
    after_return_ = terminator == '\r';
    open_row_ = Row{.line = line_, .first_cell = cells_.size(), .first_byte = text_.size()};
}

void RowStream::fail(std::string_view why) const {
    throw InputError(fmt::format("{}, line {}: {}", path_.string(), open_row_.line, why));
}

}  // namespace emberline
