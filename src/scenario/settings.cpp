#include "scenario/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t file_bytes_max = 4'000'000;
// toml++ bounds the nesting of values but not that of dotted keys, and follows both by recursion.
constexpr std::size_t key_dots_max = 2000;

// Counts all but decimal points, which leaves at least every other dot of any key.
std::size_t count_key_dots(std::string_view text) {
    const auto is_digit = [&](std::size_t at) {
        return at < text.size() && text[at] >= '0' && text[at] <= '9';
    };
    std::size_t dots = 0;
    bool word_has_dot = false;
    for (std::size_t at = 0; at < text.size(); ++at) {
        const auto each = static_cast<unsigned char>(text[at]);
        if (each == '.') {
            const bool is_decimal = !word_has_dot && is_digit(at - 1) && is_digit(at + 1);
            dots += is_decimal ? 0 : 1;
            word_has_dot = true;
        } else if (std::isalnum(each) == 0 && each != '_' && each != '-') {
            word_has_dot = false;
        }
    }
    return dots;
}

[[noreturn]] void fail_at(const toml::source_region& source, std::string_view why) {
    const std::string line = source.begin ? fmt::format(", line {}", source.begin.line) : "";
    throw InputError{printable(fmt::format("{}{}: {}", source.path ? *source.path : "scenario", line, why))};
}

}  // namespace

Settings::Settings(const toml::table& table, std::string name, std::initializer_list<std::string_view> keys)
    : table_(table), prefix_(name.empty() ? "" : std::move(name) + ".") {
    for (const auto& [key, value] : table) {
        if (std::ranges::find(keys, key.str()) == keys.end()) {
            fail(key.str(), fmt::format("is not a known key; here they are {}", fmt::join(keys, ", ")));
        }
    }
}

toml::table Settings::parse(const std::filesystem::path& path) {
    if (std::error_code unreadable; !std::filesystem::exists(path, unreadable)) {
        throw InputError{fmt::format("{}: there is no such file", printable(path.string()))};
    }
    std::ifstream file{path, std::ios::binary};
    std::string text(file_bytes_max + 1, '\0');
    text.resize(static_cast<std::size_t>(file.read(text.data(), std::ssize(text)).gcount()));
    if (!file.is_open() || file.bad() || text.size() > file_bytes_max) {
        throw InputError{fmt::format("{}: it cannot be read, or is over {} bytes long",
                                     printable(path.string()), file_bytes_max)};
    }
    if (count_key_dots(text) > key_dots_max) {
        throw InputError{
            fmt::format("{}: it has over {} dots outside numbers, so its keys may nest too deeply",
                        printable(path.string()), key_dots_max)};
    }
    try {
        toml::table document = toml::parse(text, path.string());
        if (document.empty()) {
            throw InputError{fmt::format("{}: it has no settings", printable(path.string()))};
        }
        return document;
    } catch (const toml::parse_error& error) {
        fail_at(error.source(), fmt::format("this is not valid TOML: {}", error.description()));
    }
}

void Settings::expect(std::string_view key) const {
    if (!has(key)) {
        fail(key, "is missing");
    }
}

double Settings::number_in(const toml::node& node, std::string_view key, double low, double high) const {
    const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
    if (!value) {
        fail(key, "must be a number, without quotes or a unit");
    }
    if (std::isnan(*value) || *value < low || *value > high) {
        fail(key, fmt::format("must be from {} to {}, not {}", low, high, *value));
    }
    return *value;
}

std::optional<double> Settings::number(std::string_view key, double low, double high) const {
    return has(key) ? std::optional{number_in(table_.at(key), key, low, high)} : std::nullopt;
}

std::optional<std::int64_t> Settings::integer(std::string_view key, std::int64_t low,
                                              std::int64_t high) const {
    const auto value = table_[key].value_exact<std::int64_t>();
    if (has(key) && (!value || *value < low || *value > high)) {
        fail(key, fmt::format("must be a whole number from {} to {}", low, high));
    }
    return value;
}

std::optional<std::string> Settings::text(std::string_view key) const {
    auto value = table_[key].value_exact<std::string>();
    if (has(key) && !value) {
        fail(key, "must be text in quotes");
    }
    return value;
}

std::optional<std::size_t> Settings::choice(std::string_view key,
                                            std::span<const std::string_view> words) const {
    const auto word = text(key);
    if (!word) {
        return std::nullopt;
    }
    const auto found = std::ranges::find(words, *word);
    if (found == words.end()) {
        fail(key, fmt::format("must be one of {}, not {}", fmt::join(words, ", "), in_quotes(*word)));
    }
    return static_cast<std::size_t>(found - words.begin());
}

std::vector<double> Settings::numbers(std::string_view key, double low, double high) const {
    std::vector<double> values;
    if (const toml::array* list = table_[key].as_array()) {
        for (const toml::node& item : *list) {
            values.push_back(number_in(item, key, low, high));
        }
    } else if (const auto value = number(key, low, high)) {
        values.push_back(*value);
    }
    return values;
}

Settings Settings::table(std::string_view key, std::initializer_list<std::string_view> keys) const {
    static const toml::table absent;
    const toml::table* found = has(key) ? table_[key].as_table() : &absent;
    if (found == nullptr) {
        fail(key, fmt::format("must be a table that starts with [{}]", key));
    }
    return {*found, std::string{key}, keys};
}

std::vector<Settings> Settings::tables(std::string_view key,
                                       std::initializer_list<std::string_view> keys) const {
    std::vector<Settings> found;
    if (!has(key)) {
        return found;
    }
    const toml::array* list = table_[key].as_array();
    if (list == nullptr || (!list->empty() && !list->is_array_of_tables())) {
        fail(key, fmt::format("must be tables that each start with [[{}]]", key));
    }
    for (const toml::node& item : *list) {
        found.emplace_back(*item.as_table(), std::string{key}, keys);
    }
    return found;
}

void Settings::fail(std::string_view key, std::string_view why) const {
    fail_at(has(key) ? table_.at(key).source() : table_.source(), fmt::format("{}{} {}", prefix_, key, why));
}

}  // namespace emberline
