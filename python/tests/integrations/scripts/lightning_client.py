"""Fits y = 2x with a patched Lightning trainer. One round halves the distance of the weight from 2."""

import nvflare.client.lightning as flare
import pytorch_lightning as lightning
import torch


class Regression(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1, bias=False)

    def training_step(self, batch, _):
        return (self.layer(batch) - 2 * batch).square().mean()

    def validation_step(self, batch, index):
        self.log("loss", self.training_step(batch, index))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.25)


network = Regression()
loader = torch.utils.data.DataLoader(torch.ones(4, 1), batch_size=4)
trainer = lightning.Trainer(
    max_epochs=1, accelerator="cpu", logger=False, enable_checkpointing=False, enable_progress_bar=False
)
flare.patch(trainer)
while flare.is_running():
    trainer.validate(network, loader, verbose=False)
    trainer.fit(network, loader, loader)
