#include "core/base/short_text.h"

#include <fmt/core.h>
#include <utf8proc.h>
#include <xxhash.h>

#include <boost/locale/encoding_utf.hpp>
#include <boost/locale/utf.hpp>
#include <cstdlib>
#include <memory>
#include <utility>

namespace emberline {

namespace {

constexpr unsigned length_order = 3;
constexpr unsigned letter_bits = 8;

// Bytes that are not UTF-8 stay as they are, for short_text_fault() to refuse.
std::string folded(std::string_view text, utf8proc_option_t form = UTF8PROC_COMPOSE) {
    const Bytes bytes(text.begin(), text.end());
    utf8proc_uint8_t* result = nullptr;
    // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the options are flags
    const auto options = static_cast<utf8proc_option_t>(UTF8PROC_STABLE | form | UTF8PROC_COMPAT |
                                                        UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
    const utf8proc_ssize_t length = utf8proc_map(bytes.data(), std::ssize(bytes), &result, options);
    const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner{result, std::free};
    return length < 0 ? std::string{text} : std::string(result, result + length);
}

}  // namespace

std::optional<std::string> short_text_fault(std::string_view text) {
    namespace utf = boost::locale::utf;
    if (text.size() > short_text_bytes_max) {
        return fmt::format("is over {} bytes long", short_text_bytes_max);
    }
    for (const auto* next = text.begin(); next != text.end();) {
        const utf::code_point point = utf::utf_traits<char>::decode(next, text.end());
        if (point == utf::illegal || point == utf::incomplete || point < U' ') {
            return "has a control character, or is not UTF-8";
        }
    }
    return std::nullopt;
}

std::string plain_name(std::string_view name) {
    const std::string plain = former_name(folded(name));
    const std::string former = former_name(name);
    return plain.size() > short_text_bytes_max && former.size() <= short_text_bytes_max ? former : plain;
}

std::string subject_name(std::string_view name) {
    const std::string whole = former_name(folded(name));
    if (whole.size() <= short_text_bytes_max || former_name(name).size() > short_text_bytes_max) {
        return plain_name(name);
    }
    const std::string ending = fmt::format("~{:08x}", XXH32(whole.data(), whole.size(), 0));
    std::size_t kept = short_text_bytes_max - ending.size();
    while (kept > 0 && boost::locale::utf::utf_traits<char>::is_trail(whole.at(kept))) {
        --kept;
    }
    return whole.substr(0, kept) + ending;
}

std::string name_skeleton(std::string_view name) {
    using boost::locale::conv::utf_to_utf;
    constexpr char32_t dotless_i = U'\u0131';
    constexpr char32_t dot_above = U'\u0307';
    constexpr char32_t minus = U'\u2212';
    constexpr std::u32string_view apostrophes = U"\u2018\u2019\u02bb\u02bc";
    std::u32string skeleton;
    for (const char32_t letter : utf_to_utf<char32_t>(folded(name, UTF8PROC_DECOMPOSE))) {
        const char32_t last = skeleton.empty() ? U' ' : skeleton.back();
        const utf8proc_category_t category = utf8proc_category(static_cast<utf8proc_int32_t>(letter));
        // Turkish and Lithuanian move the dot of an i with its case, and Greek capitals have no accents.
        const bool is_on_greek = category == UTF8PROC_CATEGORY_MN && last >= U'\u03b1' && last <= U'\u03c9';
        if (letter == dotless_i) {
            skeleton += U'i';
        } else if (category == UTF8PROC_CATEGORY_PD || letter == minus) {
            skeleton += U'-';
        } else if (apostrophes.find(letter) != std::u32string_view::npos) {
            skeleton += U'\'';
        } else if (!is_on_greek && (letter != dot_above || last != U'i')) {
            skeleton += letter;
        }
    }
    return former_name(utf_to_utf<char>(skeleton));
}

std::string former_name(std::string_view name) {
    constexpr std::string_view no_break_space = "\u00a0";
    std::string plain;
    bool is_apart = false;
    while (!name.empty()) {
        const char letter = name.starts_with(no_break_space) ? ' ' : name.front();
        name.remove_prefix(name.starts_with(no_break_space) ? no_break_space.size() : 1);
        if (std::string_view{" \t\r\n_-"}.find(letter) != std::string_view::npos) {
            is_apart = !plain.empty();
        } else {
            plain += std::exchange(is_apart, false) ? "-" : "";
            plain += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
        }
    }
    return plain;
}

void write_short_text(BitWriter& out, std::string_view text) {
    out.number(text.size(), length_order);
    for (const char letter : text) {
        out.bits(static_cast<std::uint8_t>(letter), letter_bits);
    }
}

std::string read_short_text(BitReader& in) {
    std::string text(in.number_up_to(short_text_bytes_max, length_order), '\0');
    for (char& letter : text) {
        letter = static_cast<char>(in.bits(letter_bits));
    }
    if (short_text_fault(text)) {
        in.fail();
        return {};
    }
    return text;
}

}  // namespace emberline
