#include "table/csv_writer.h"

#include <csv.h>
#include <fmt/format.h>

#include <cerrno>
#include <system_error>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

bool looks_like_formula(std::string_view value) {
    constexpr std::string_view formula_starts = "=+-@\r\n";
    return value.starts_with('\t') || trimmed(value).find_first_of(formula_starts) == 0;
}

}  // namespace

CsvWriter::CsvWriter(const std::filesystem::path& path, std::initializer_list<std::string_view> header)
    : name_(path.string()), file_(path, std::ios::binary) {
    write_header(header);
}

CsvWriter::CsvWriter(std::ostream& out, std::initializer_list<std::string_view> header)
    : name_("the table"), borrowed_(&out) {
    write_header(header);
}

void CsvWriter::write_header(std::initializer_list<std::string_view> header) {
    for (const std::string_view name : header) {
        text(name);
    }
    end_row();
}

CsvWriter& CsvWriter::text(std::string_view value) {
    const std::string safe = fmt::format("{}{}", looks_like_formula(value) ? "'" : "", value);
    if (safe.find_first_of(",;\t\"\r\n") == std::string::npos && trimmed(safe) == safe) {
        return plain(safe);
    }
    std::string quoted(csv_write(nullptr, 0, safe.data(), safe.size()), '\0');
    csv_write(quoted.data(), quoted.size(), safe.data(), safe.size());
    return plain(quoted);
}

CsvWriter& CsvWriter::number(double value, int decimals) {
    return plain(fmt::format("{:.{}f}", value, decimals));
}

CsvWriter& CsvWriter::number(double value) {
    return plain(fmt::to_string(value));
}

CsvWriter& CsvWriter::plain(std::string_view cell) {
    row_ += cell;
    row_ += ',';
    return *this;
}

void CsvWriter::end_row() {
    require(!row_.empty(), "a row has a cell");
    row_.back() = '\n';
    out() << row_;
    row_.clear();
    check_written();
}

void CsvWriter::finish() {
    out().flush();
    check_written();
}

void CsvWriter::check_written() {
    if (!out()) {
        throw std::system_error(errno, std::generic_category(), "cannot write " + name_);
    }
}

}  // namespace emberline
