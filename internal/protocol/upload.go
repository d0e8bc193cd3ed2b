package protocol

// UploadStepBytes is the unit in which a gateway keeps the bytes of an incomplete upload.
const UploadStepBytes = 512 << 10
