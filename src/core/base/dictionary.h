// What a mesh's commands are compressed with. It is fixed when the mesh is founded, so an entry unpacks alike
// at every node, for ever. docs/maintainers/disk.md has the format.
#pragma once

#include <memory>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// Copies are cheap, and any thread may use one.
class Dictionary {
public:
    // With none, nothing is compressed and nothing unpacks.
    Dictionary() = default;
    // Takes what bytes() gave. Throws InputError.
    explicit Dictionary(Bytes bytes);
    // From commands like those to come, in any order. Throws InputError unless two of them differ.
    [[nodiscard]] static Dictionary learn(std::vector<Bytes> samples);

    [[nodiscard]] bool empty() const { return !tables_; }
    [[nodiscard]] ByteView bytes() const;

    // Nothing unless that is shorter. Another version of the library may give other bytes, so whatever must
    // be the same for two tries of a command rests on the payload.
    [[nodiscard]] std::optional<Bytes> compress(ByteView payload) const;
    // Nothing unless it unpacks to a payload, which has 1 to command_bytes_max bytes.
    [[nodiscard]] std::optional<Bytes> decompress(ByteView block) const;

    bool operator==(const Dictionary& other) const;

private:
    struct Tables;
    std::shared_ptr<Tables> tables_;
};

}  // namespace emberline
