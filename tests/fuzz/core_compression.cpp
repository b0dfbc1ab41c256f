// Any bytes, as a compressed payload, unpack to a payload or to nothing. As a payload they survive being
// compressed. As samples or as a dictionary they give one that works, or an InputError.
#include "core/base/require.h"
#include "core/entry/command_body.h"
#include "core/entry/compression.h"

namespace {

using namespace emberline;

Bytes bytes_of(std::string_view text) {
    return {text.begin(), text.end()};
}

const Dictionary& usual_dictionary() {
    static const Dictionary dictionary =
        Dictionary::learn({bytes_of(R"({"action":"close","gate":"gate-17","reason":"fire front"})"),
                           bytes_of(R"({"action":"open","gate":"gate-4","reason":"all clear"})")});
    return dictionary;
}

Entry reopened(const Entry& entry, const Dictionary& dictionary) {
    Draft draft = seal(entry);
    return open_entry(0, {.kind = draft.kind, .body = std::move(draft.body), .dictionary = dictionary});
}

void try_with(const Dictionary& dictionary, const Bytes& bytes) {
    const Entry read = reopened({.compressed = bytes}, dictionary);
    require(read.compressed == bytes && read.payload.size() <= command_bytes_max, "what unpacks is bounded");
    Entry entry{.payload = bytes};
    compress(entry, dictionary);
    require(seal(entry).body.size() <= bytes.size(), "compression lengthens nothing");
    require(reopened(entry, dictionary) == entry, "a payload survives being compressed");
}

Dictionary damaged_with(ByteView damage) {
    Bytes bytes{usual_dictionary().bytes().begin(), usual_dictionary().bytes().end()};
    for (std::size_t at = 0; at + 1 < std::min<std::size_t>(damage.size(), 8); at += 2) {
        bytes[damage[at] % bytes.size()] ^= damage[at + 1];
    }
    return Dictionary{std::move(bytes)};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    if (size < 2 || size > command_bytes_max) {
        return 0;
    }
    const Bytes bytes{data + 1, data + size};
    const auto middle = bytes.begin() + std::ssize(bytes) / 2;
    try {
        // Making a dictionary is slow, so few inputs ask for it.
        if (data[0] == 'd') {
            try_with(damaged_with(bytes), bytes);
        } else if (data[0] == 's' && bytes.size() > 1) {
            try_with(Dictionary::learn({{bytes.begin(), middle}, {middle, bytes.end()}}), bytes);
        } else {
            try_with(usual_dictionary(), bytes);
        }
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
    return 0;
}
