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
constexpr unsigned char lenient = CSV_REPALL_NL;  // every line end is reported, so that lines can be counted
constexpr unsigned char strict = lenient | CSV_STRICT | CSV_STRICT_FINI;

// What maps, receivers and spreadsheets save unless they are told otherwise.
void refuse_other_formats(const std::filesystem::path& path, std::string_view start) {
    if (start.starts_with("<?xml") || start.starts_with("<gpx") || start.starts_with("<kml") ||
        start.starts_with("{\"") || start.starts_with("{\n") || start.starts_with("{\r")) {
        throw InputError(fmt::format(
            "{} is not a table. Export it as CSV from your map program, or convert GPX, KML or GeoJSON with "
            "`gpsbabel -i gpx|kml|geojson -f FILE -o unicsv -F site.csv`; then add any missing columns",
            path.string()));
    }
    if (start.starts_with("PK\3\4")) {
        throw InputError(
            fmt::format("{} is a workbook or an archive; save it as \"CSV UTF-8\"", path.string()));
    }
}

csv_parser* new_parser(char delimiter) {
    auto parser = std::make_unique<csv_parser>();
    require(csv_init(parser.get(), strict) == 0, "libcsv starts");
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

void RowStream::cell_ended(void* text, std::size_t length, void* self) {
    static_cast<RowStream*>(self)->on_cell({static_cast<const char*>(text), length});
}

void RowStream::row_ended(int terminator, void* self) {
    static_cast<RowStream*>(self)->on_row_end(terminator);
}

// Quoting is strict, or an unclosed quote would swallow rows. But in a cell without quotes, the mark that
// follows a digit stands for seconds or inches.
bool RowStream::parse(std::string_view text) {
    while (!text.empty()) {
        const bool is_unit = text.starts_with('"') && after_digit_ && parser_->quoted == 0;
        const std::string_view part = text.substr(0, is_unit ? 1 : text.find('"', 1));
        csv_set_opts(parser_.get(), is_unit ? lenient : strict);
        if (csv_parse(parser_.get(), part.data(), part.size(), cell_ended, row_ended, this) != part.size()) {
            return false;
        }
        after_digit_ = part.back() >= '0' && part.back() <= '9';
        text.remove_prefix(part.size());
    }
    return !ended_ || csv_fini(parser_.get(), cell_ended, row_ended, this) == 0;
}

void RowStream::parse_chunk() {
    std::string buffer(chunk_bytes, '\0');
    file_.read(buffer.data(), chunk_bytes);
    if (file_.bad()) {
        fail("the file cannot be read from here on");
    }
    std::string_view chunk{buffer.data(), static_cast<std::size_t>(file_.gcount())};
    if (!std::exchange(started_, true)) {
        chunk.remove_prefix(chunk.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
        refuse_other_formats(path_, chunk);
    }
    if (chunk.find('\0') != std::string_view::npos) {
        throw InputError(fmt::format("{} is not UTF-8 text; save it as \"CSV UTF-8\"", path_.string()));
    }
    ended_ = file_.eof();
    if (!parse(chunk)) {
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
