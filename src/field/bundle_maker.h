#pragma once

#include "field/register.h"

namespace emberline {

// Makes bundles from a register, which must outlive it.
class BundleMaker {
public:
    explicit BundleMaker(const Register& known);

    // With fresh API tokens, and no founder's entry.
    [[nodiscard]] Bundle new_bundle(NodeId id) const;
    // The same, but with the tokens of that id's bundle in `folder`, if that is of the same unit.
    [[nodiscard]] Bundle renewed_bundle(NodeId id, const std::filesystem::path& folder) const;
    // Whether it is of the latest unit that the register has for its id, or has no keys yet.
    [[nodiscard]] bool is_of_latest_unit(const NodeConfig& config) const;

private:
    const Register& known_;
    CredentialIssuer issuer_;
};

}  // namespace emberline
