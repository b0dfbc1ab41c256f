#include "table/csv_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <ranges>

#include "core/base/require.h"
#include "table/spelled_number.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t title_rows_max = 50;  // a screenful of notes above the header

std::string letters_and_digits(std::string_view name) {
    std::string result;
    for (const char each : name) {
        if (const auto byte = static_cast<unsigned char>(each); std::isalnum(byte) != 0) {
            result += static_cast<char>(std::tolower(byte));
        }
    }
    return result;
}

std::string_view first_name(std::string_view names) {
    return names.substr(0, names.find('|'));
}

// The cells that bear the earliest of `names` that any of them bears.
std::vector<std::size_t> cells_named(const std::vector<std::string>& header, std::string_view names) {
    std::vector<std::size_t> found;
    while (found.empty() && !names.empty()) {
        const std::string wanted = letters_and_digits(first_name(names));
        for (std::size_t cell = 0; cell < header.size(); ++cell) {
            if (letters_and_digits(header[cell]) == wanted) {
                found.push_back(cell);
            }
        }
        names.remove_prefix(std::min(names.size(), first_name(names).size() + 1));
    }
    return found;
}

// A title has a cell or two of words. A row has three of the columns, or a number in the first and more.
bool looks_like_a_row(const std::vector<std::string>& cells, const std::vector<std::size_t>& columns) {
    constexpr std::ptrdiff_t row_columns_min = 3;
    const auto is_filled = [&](std::size_t cell) { return cell < cells.size() && !cells[cell].empty(); };
    const bool has_several = std::ranges::count(cells, "") + 1 < std::ssize(cells);
    return std::ranges::count_if(columns, is_filled) >= row_columns_min ||
           (has_several && is_filled(columns.at(0)) && parse_spelled_number(cells[columns[0]]));
}

}  // namespace

CsvReader::CsvReader(std::filesystem::path path, std::initializer_list<std::string_view> required)
    : path_(std::move(path)) {
    find_header(required);
}

void CsvReader::find_header(std::initializer_list<std::string_view> required) {
    std::vector<std::string_view> fewest_missing;
    std::transform(required.begin(), required.end(), std::back_inserter(fewest_missing), first_name);
    for (const char delimiter : {',', ';', '\t'}) {
        delimiter_ = delimiter;
        rows_ = std::make_unique<RowStream>(path_, delimiter);
        std::map<std::size_t, std::vector<std::string>> titles;  // by line
        for (std::size_t row = 0; row <= title_rows_max && rows_->next(); ++row) {
            take_header();
            std::vector<std::string_view> missing;
            for (const std::string_view names : required) {
                if (cells_named(header_, names).empty()) {
                    missing.push_back(first_name(names));
                }
            }
            if (missing.empty()) {
                for (const std::string_view names : required) {
                    required_.push_back(cells_named(header_, names).front());
                }
                return check_titles(titles);
            }
            titles[header_line_] = header_;
            if (missing.size() < fewest_missing.size()) {
                fewest_missing = missing;
            }
        }
    }
    throw InputError(fmt::format("{}: found no header row with the column{} {}", path_.string(),
                                 fewest_missing.size() == 1 ? "" : "s", fmt::join(fewest_missing, ", ")));
}

// As where a sheet was sorted together with its header.
void CsvReader::check_titles(const std::map<std::size_t, std::vector<std::string>>& titles) const {
    for (const auto& [line, cells] : titles) {
        if (looks_like_a_row(cells, required_)) {
            throw InputError(
                fmt::format("{}, line {}: this looks like a row of the table, but the header is on line {}; "
                            "move the header "
                            "up, or keep a title to one cell",
                            path_.string(), line, header_line_));
        }
    }
}

void CsvReader::take_header() {
    header_.clear();
    for (std::size_t cell = 0; cell < rows_->cell_count(); ++cell) {
        header_.emplace_back(rows_->cell(cell));
    }
    header_line_ = rows_->line();
}

std::optional<CsvColumn> CsvReader::find_column(std::string_view names) const {
    const std::vector<std::size_t> found = cells_named(header_, names);
    if (found.size() > 1) {
        throw InputError(fmt::format("{}, line {}: two columns are called {}", path_.string(), header_line_,
                                     in_quotes(header_[found.front()])));
    }
    return found.empty() ? std::nullopt : std::optional{CsvColumn{found.front()}};
}

CsvColumn CsvReader::column(std::string_view names) const {
    if (const std::optional<CsvColumn> found = find_column(names)) {
        return *found;
    }
    throw InputError(
        fmt::format("{}, line {}: there is no column {}", path_.string(), header_line_, first_name(names)));
}

bool CsvReader::next() {
    while (rows_->next()) {
        for (std::size_t cell = header_.size(); cell < rows_->cell_count(); ++cell) {
            if (!rows_->cell(cell).empty()) {
                fail(fmt::format(
                    "{} is past the header's {} columns; put quotes around a value that holds '{}'",
                    in_quotes(rows_->cell(cell)), header_.size(), delimiter_));
            }
        }
        if (!repeats_header()) {
            return true;
        }
    }
    if (const std::optional<std::size_t> misquoted = rows_->misquoted_line()) {
        throw InputError(fmt::format("{}, line {}: a quotation mark is out of place or never closed",
                                     path_.string(), *misquoted));
    }
    if (!doubt_of_point_.empty() && !has_sure_point_) {
        throw InputError(doubt_of_point_);
    }
    return false;
}

std::size_t CsvReader::cells_past_header() const {
    return std::max(rows_->cell_count(), header_.size()) - header_.size();
}

bool CsvReader::has_text_past_titles() const {
    for (std::size_t cell = header_.size(); cell > 0 && header_[cell - 1].empty(); --cell) {
        if (!text(CsvColumn{cell - 1}).empty()) {
            return true;
        }
    }
    return false;
}

// As where two files were joined.
bool CsvReader::repeats_header() const {
    const auto is_in_place = [this](std::size_t cell) {
        return boost::algorithm::iequals(rows_->cell(cell), header_[cell]);
    };
    const auto cells = std::views::iota(std::size_t{0}, header_.size());
    if (std::ranges::all_of(cells, is_in_place)) {
        return true;
    }
    const auto is_in_row = [&](std::size_t column) {
        return std::ranges::any_of(cells, [&](std::size_t cell) {
            return boost::algorithm::iequals(rows_->cell(cell), header_[column]);
        });
    };
    if (std::ranges::all_of(required_, is_in_row)) {
        fail(fmt::format("a second header has other columns than that on line {}; keep one table to a file",
                         header_line_));
    }
    return false;
}

std::string_view CsvReader::text(CsvColumn column) const {
    return rows_->cell(static_cast<std::size_t>(column));
}

double CsvReader::number(CsvColumn column, double low, double high) const {
    const double value = unambiguous_number(column);
    if (value < low || value > high) {
        fail(column, high == std::numeric_limits<double>::max()
                         ? fmt::format("must be at least {}", low)
                         : fmt::format("must be from {} to {}", low, high));
    }
    // Where cells are not parted by commas, 1.200 may be a thousand, unless some other number shows
    // otherwise.
    if (delimiter_ != ',' && text(column).find('.') != std::string_view::npos) {
        constexpr double thousand = 1000;
        const bool may_group = parse_spelled_number(text(column)).value().mark_may_group &&
                               value * thousand >= low && value * thousand <= high;
        has_sure_point_ = has_sure_point_ || !may_group;
        if (may_group && doubt_of_point_.empty()) {
            doubt_of_point_ = fmt::format(
                "{}, line {}: {} is ambiguous; write it with no thousands separator, or with more or fewer "
                "than three decimals",
                path_.string(), line(), in_quotes(text(column)));
        }
    }
    return value;
}

// Spreadsheets separate cells with semicolons where they write decimals with a comma, but people do so
// elsewhere too. So there either mark is decimal, unless the table's other numbers speak against it.
double CsvReader::unambiguous_number(CsvColumn column) const {
    const std::optional<SpelledNumber> number = parse_spelled_number(text(column));
    if (!number) {
        fail(column, "is not a number; write it like 1234.5");
    }
    if (delimiter_ != ';' && number->decimal_mark == ',' && number->mark_may_group) {
        fail(column, "is ambiguous; write it with a decimal point and no thousands separator");
    }
    if (delimiter_ == ';' && number->decimal_mark != '\0') {
        if (!first_decimal_) {
            first_decimal_ = {number->decimal_mark, line()};
        } else if (first_decimal_->mark != number->decimal_mark) {
            fail(column,
                 fmt::format("is ambiguous, as line {} has '{}'; use one decimal mark and no thousands "
                             "separator",
                             first_decimal_->line, first_decimal_->mark));
        }
    }
    return number->value;
}

std::int64_t CsvReader::integer(CsvColumn column, std::int64_t low, std::int64_t high) const {
    std::string_view digits = text(column);
    // A spreadsheet may show 7 as 7.0 or 7,00; but 7.000 may be seven thousand.
    for (const std::string_view zeros : {".0", ",0", ".00", ",00"}) {
        digits.remove_suffix(digits.ends_with(zeros) ? zeros.size() : 0);
    }
    const std::optional<std::int64_t> value = parse_number<std::int64_t>(digits);
    if (!value || *value < low || *value > high) {
        fail(column, fmt::format("must be a whole number from {} to {}, in plain digits", low, high));
    }
    return *value;
}

std::size_t CsvReader::choice(CsvColumn column, std::initializer_list<std::string_view> words) const {
    const auto* const found = std::find_if(words.begin(), words.end(), [&](std::string_view word) {
        return boost::algorithm::iequals(word, text(column));
    });
    if (found == words.end()) {
        fail(column, fmt::format("must be {}", fmt::join(words, " or ")));
    }
    return static_cast<std::size_t>(found - words.begin());
}

void CsvReader::fail(std::string_view why) const {
    throw InputError(fmt::format("{}, line {}: {}", path_.string(), line(), why));
}

void CsvReader::fail(CsvColumn column, std::string_view why) const {
    const std::string name = printable(header_[static_cast<std::size_t>(column)]);
    fail(text(column).empty() ? fmt::format("{} is empty", name)
                              : fmt::format("{} {} {}", name, in_quotes(text(column)), why));
}

}  // namespace emberline
