// One table of a TOML file, read key by key. Every failure is an InputError that names the line and key.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "core/base/types.h"

namespace emberline {

class Settings {
public:
    // Refuses any key but `keys`: a misspelt one would otherwise run another scenario than was meant.
    Settings(const toml::table& table, std::string name, std::initializer_list<std::string_view> keys);

    [[nodiscard]] static toml::table parse(const std::filesystem::path& path);

    [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }
    void expect(std::string_view key) const;

    // Each of these gives nothing if the key is absent.
    [[nodiscard]] std::optional<double> number(std::string_view key, double low, double high) const;
    [[nodiscard]] std::optional<std::int64_t> integer(std::string_view key, std::int64_t low,
                                                      std::int64_t high) const;
    [[nodiscard]] std::optional<std::string> text(std::string_view key) const;
    [[nodiscard]] std::optional<std::size_t> choice(std::string_view key,
                                                    std::span<const std::string_view> words) const;
    // A list, or one number by itself.
    [[nodiscard]] std::vector<double> numbers(std::string_view key, double low, double high) const;
    [[nodiscard]] Settings table(std::string_view key, std::initializer_list<std::string_view> keys) const;
    [[nodiscard]] std::vector<Settings> tables(std::string_view key,
                                               std::initializer_list<std::string_view> keys) const;

    [[noreturn]] void fail(std::string_view key, std::string_view why) const;

private:
    [[nodiscard]] double number_in(const toml::node& node, std::string_view key, double low,
                                   double high) const;

    const toml::table& table_;
    std::string prefix_;  // of its keys, in messages
};

}  // namespace emberline
